// The checksums that a MANIFEST has of whole table and blob files. RocksDB's C interface does not offer the latter.

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "rocksdb/db.h"
#include "rocksdb/experimental.h"
#include "rocksdb/file_checksum.h"
#include "rocksdb/file_system.h"

using namespace rocksdb;

// As in RocksDB's db/c.cc.
struct rocksdb_t {
  DB* rep;
};

using Found = void (*)(void* context, uint64_t file_number, uint32_t checksum);

static bool Report(FileChecksumList& list, void* context, Found found) {
  std::vector<uint64_t> numbers;
  std::vector<std::string> checksums, functions;
  if (!list.GetAllFileChecksums(&numbers, &checksums, &functions).ok()) return false;
  for (size_t i = 0; i < numbers.size(); i++) {
    if (functions[i] != "FileChecksumCrc32c" || checksums[i].size() != sizeof(uint32_t)) continue;
    uint32_t checksum = 0;
    for (unsigned char byte : checksums[i]) checksum = checksum << 8 | byte;
    found(context, numbers[i], checksum);
  }
  return true;
}

extern "C" bool waybill_list_checksums(const char* directory, void* context, Found found) {
  std::unique_ptr<FileChecksumList> list(NewFileChecksumList());
  return experimental::GetFileChecksumsFromCurrentManifest(FileSystem::Default().get(), directory, list.get()).ok() &&
         Report(*list, context, found);
}

extern "C" bool waybill_list_live_checksums(rocksdb_t* database, void* context, Found found) {
  std::unique_ptr<FileChecksumList> list(NewFileChecksumList());
  return database->rep->GetLiveFilesChecksumInfo(list.get()).ok() && Report(*list, context, found);
}
