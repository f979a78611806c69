// Table and blob files whose reads can be told not to wait for the disk. RocksDB's own cache-only reads cannot see the
// kernel's page cache, which holds all the blobs that are in memory.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <memory>
#include <string>
#include <system_error>

#include "rocksdb/env.h"
#include "rocksdb/file_system.h"
#include "rocksdb/options.h"

using namespace rocksdb;

// As in RocksDB's db/c.cc.
struct rocksdb_options_t {
  Options rep;
};

// In quota.cc.
std::shared_ptr<FileSystem> FilesThatTakeQuotaForFullDisk();

namespace {

thread_local bool may_wait = true;
thread_local bool has_missed = false;

// A read that may not wait still starts the disk's, and so takes pages for it. Where memory is short and a flush is
// being written out, the kernel then makes it sleep for 100 ms. So while misses are about, each read first asks.
constexpr int kReadsAfterMiss = 1000;
thread_local int reads_to_check = 0;

// A scan of all documents goes through hundreds of blob files side by side, each in order, and the kernel has been told that
// they are read at random. So whenever such a scan enters another window of a file, it asks for that one and the next.
constexpr uint64_t kWindowBytes = 64 << 10;
thread_local bool reads_ahead = false;

// False also if the kernel cannot tell: `cachestat` came with Linux 6.5.
bool LacksPages(int fd, uint64_t offset, size_t length) {
  constexpr long kCachestat = 451;
  static const uint64_t page_bytes = sysconf(_SC_PAGESIZE);
  uint64_t range[] = {offset, length}, counts[5];
  uint64_t pages = (offset + length - 1) / page_bytes - offset / page_bytes + 1;
  return length > 0 && syscall(kCachestat, fd, range, counts, 0) == 0 && counts[0] < pages;
}

IOStatus Miss() {
  has_missed = true;
  reads_to_check = kReadsAfterMiss;
  return IOStatus::IOError("not in memory");
}

IOStatus Failure(const std::string& name) {
  int code = errno;
  std::string cause = std::generic_category().message(code);
  return code == ENOENT ? IOStatus::PathNotFound(name, cause) : IOStatus::IOError(name, cause);
}

class File : public FSRandomAccessFile {
 public:
  File(std::string name, int fd) : name_(std::move(name)), fd_(fd) {}
  ~File() override { close(fd_); }

  IOStatus Read(uint64_t offset, size_t length, const IOOptions&, Slice* result, char* scratch,
                IODebugContext*) const override {
    *result = Slice(scratch, 0);
    if (!may_wait && reads_to_check > 0) {
      reads_to_check--;
      if (LacksPages(fd_, offset, length)) return Miss();
    }
    if (uint64_t window = (offset + length) / kWindowBytes; reads_ahead && window != offset / kWindowBytes) {
      posix_fadvise(fd_, window * kWindowBytes, 2 * kWindowBytes, POSIX_FADV_WILLNEED);
    }
    int flags = may_wait ? 0 : RWF_NOWAIT;
    size_t done = 0;
    while (done < length) {
      iovec rest{scratch + done, length - done};
      ssize_t read = preadv2(fd_, &rest, 1, offset + done, flags);
      if (read > 0) {
        done += read;
      } else if (flags != 0 && (read == 0 || errno == EOPNOTSUPP)) {
        // Some file systems cannot tell, and Linux 5.9 and 5.10 may report an end that is none.
        flags = 0;
      } else if (read == 0) {
        break;
      } else if (flags != 0 && errno == EAGAIN) {
        return Miss();
      } else if (errno != EINTR) {
        return Failure(name_);
      }
    }
    *result = Slice(scratch, done);
    return IOStatus::OK();
  }

  IOStatus Prefetch(uint64_t offset, size_t length, const IOOptions&, IODebugContext*) override {
    // Even starting to read can wait, for memory or for room in the disk's queue.
    return !may_wait || readahead(fd_, offset, length) == 0 ? IOStatus::OK() : Failure(name_);
  }

  void Hint(AccessPattern pattern) override {
    if (pattern == kRandom) posix_fadvise(fd_, 0, 0, POSIX_FADV_RANDOM);
  }

  IOStatus GetFileSize(uint64_t* size) override {
    struct stat status;
    if (fstat(fd_, &status) != 0) return Failure(name_);
    *size = status.st_size;
    return IOStatus::OK();
  }

 private:
  std::string name_;
  int fd_;
};

struct Files : FileSystemWrapper {
  Files() : FileSystemWrapper(FilesThatTakeQuotaForFullDisk()) {}

  IOStatus NewRandomAccessFile(const std::string& name, const FileOptions&, std::unique_ptr<FSRandomAccessFile>* file,
                               IODebugContext*) override {
    int fd = TEMP_FAILURE_RETRY(open(name.c_str(), O_RDONLY | O_CLOEXEC));
    if (fd < 0) return Failure(name);
    *file = std::make_unique<File>(name, fd);
    return IOStatus::OK();
  }

  void SupportedOps(int64_t& operations) override { operations = 1 << FSSupportedOps::kFSPrefetch; }

  const char* Name() const override { return "waybill.files"; }
};

}  // namespace

// Threads and their priorities stay those of the default environment.
extern "C" void waybill_use_own_files(rocksdb_options_t* options) {
  static Env* env = NewCompositeEnv(std::make_shared<Files>()).release();
  options->rep.env = env;
}

extern "C" void waybill_set_reading_ahead(bool is_on) { reads_ahead = is_on; }

extern "C" void waybill_forbid_waiting() { may_wait = has_missed = false; }

extern "C" bool waybill_is_after_miss() { return !may_wait && has_missed; }

// Returns whether a read has missed since waiting was forbidden.
extern "C" bool waybill_allow_waiting() {
  may_wait = true;
  return has_missed;
}
