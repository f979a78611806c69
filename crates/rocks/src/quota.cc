// Tells RocksDB that a quota is a full disk. It resumes by itself only after that error, and stops for good after any other.

#include <cerrno>
#include <cstring>
#include <memory>
#include <string>

#include "rocksdb/file_system.h"

using namespace rocksdb;

namespace {

// RocksDB keeps no error number, only the system's words for it.
IOStatus Translate(IOStatus status) {
  if (!status.IsIOError() || status.ToString().find(strerror(EDQUOT)) == std::string::npos) return status;
  IOStatus full = IOStatus::NoSpace(status.getState());
  full.SetRetryable(true);
  return full;
}

// Over NFS, a quota may first be reported by a sync, or on closing.
struct WritableFile : FSWritableFileOwnerWrapper {
  using Inner = FSWritableFileOwnerWrapper;
  using Inner::Inner;

  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* debug) override {
    return Translate(Inner::Append(data, options, debug));
  }

  IOStatus Append(const Slice& data, const IOOptions& options, const DataVerificationInfo& info,
                  IODebugContext* debug) override {
    return Translate(Inner::Append(data, options, info, debug));
  }

  IOStatus RangeSync(uint64_t offset, uint64_t length, const IOOptions& options, IODebugContext* debug) override {
    return Translate(Inner::RangeSync(offset, length, options, debug));
  }

  IOStatus Sync(const IOOptions& options, IODebugContext* debug) override {
    return Translate(Inner::Sync(options, debug));
  }

  IOStatus Fsync(const IOOptions& options, IODebugContext* debug) override {
    return Translate(Inner::Fsync(options, debug));
  }

  IOStatus Close(const IOOptions& options, IODebugContext* debug) override {
    return Translate(Inner::Close(options, debug));
  }

  // The wrapper does not pass these on, and RocksDB asks for what it has set.
  void SetIOPriority(Env::IOPriority priority) override { target()->SetIOPriority(priority); }
  Env::IOPriority GetIOPriority() override { return target()->GetIOPriority(); }
};

struct Files : FileSystemWrapper {
  Files() : FileSystemWrapper(FileSystem::Default()) {}

  IOStatus NewWritableFile(const std::string& name, const FileOptions& options, std::unique_ptr<FSWritableFile>* file,
                           IODebugContext* debug) override {
    return Wrap(target()->NewWritableFile(name, options, file, debug), file);
  }

  IOStatus ReopenWritableFile(const std::string& name, const FileOptions& options,
                              std::unique_ptr<FSWritableFile>* file, IODebugContext* debug) override {
    return Wrap(target()->ReopenWritableFile(name, options, file, debug), file);
  }

  IOStatus RenameFile(const std::string& from, const std::string& to, const IOOptions& options,
                      IODebugContext* debug) override {
    return Translate(target()->RenameFile(from, to, options, debug));
  }

  static IOStatus Wrap(IOStatus opened, std::unique_ptr<FSWritableFile>* file) {
    if (opened.ok()) *file = std::make_unique<WritableFile>(std::move(*file));
    return Translate(opened);
  }

  const char* Name() const override { return "waybill.quota"; }
};

}  // namespace

std::shared_ptr<FileSystem> FilesThatTakeQuotaForFullDisk() { return std::make_shared<Files>(); }
