// The checksums that a MANIFEST has of whole table and blob files. RocksDB's C interface does not offer the latter.

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "rocksdb/experimental.h"
#include "rocksdb/file_checksum.h"
#include "rocksdb/file_system.h"

using namespace rocksdb;

extern "C" bool waybill_list_checksums(const char* directory, void* context,
                                       void (*found)(void* context, uint64_t file_number, uint32_t checksum)) {
  std::unique_ptr<FileChecksumList> list(NewFileChecksumList());
  std::vector<uint64_t> numbers;
  std::vector<std::string> checksums, functions;
  if (!experimental::GetFileChecksumsFromCurrentManifest(FileSystem::Default().get(), directory, list.get()).ok() ||
      !list->GetAllFileChecksums(&numbers, &checksums, &functions).ok()) {
    return false;
  }
  for (size_t i = 0; i < numbers.size(); i++) {
    if (functions[i] != "FileChecksumCrc32c" || checksums[i].size() != sizeof(uint32_t)) continue;
    uint32_t checksum = 0;
    for (unsigned char byte : checksums[i]) checksum = checksum << 8 | byte;
    found(context, numbers[i], checksum);
  }
  return true;
}
