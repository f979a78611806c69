// RocksDB ends blocks and files by their stored sizes alone, and its C interface has no way to end them otherwise.

#include <algorithm>
#include <memory>
#include <string>

#include "rocksdb/flush_block_policy.h"
#include "rocksdb/options.h"
#include "rocksdb/sst_partitioner.h"
#include "rocksdb/table.h"

using namespace rocksdb;

// As in RocksDB's db/c.cc.
struct rocksdb_options_t {
  Options rep;
};

namespace {

// Of a block of rows, and of a partition of the index, at least.
constexpr double kBlockBytes = 4 << 10;
constexpr double kTopLevelBytesMax = 16 << 20;

// A block has at least this many bytes of rows for each byte that the index needs to tell it from the next.
constexpr size_t kRowBytesPerIndexByte = 64;

struct BlockEnder : FlushBlockPolicy {
  std::unique_ptr<FlushBlockPolicy> by_size;
  std::string last_key;
  size_t row_bytes = 0;

  explicit BlockEnder(FlushBlockPolicy* by_size) : by_size(by_size) {}

  bool Update(const Slice& key, const Slice& value) override {
    bool ends = by_size->Update(key, value) && key.difference_offset(last_key) * kRowBytesPerIndexByte <= row_bytes;
    row_bytes = (ends ? 0 : row_bytes) + key.size() + value.size();
    last_key.assign(key.data(), key.size());
    return ends;
  }
};

struct BlockEnderFactory : FlushBlockPolicyFactory {
  FlushBlockBySizePolicyFactory by_size;

  FlushBlockPolicy* NewFlushBlockPolicy(const BlockBasedTableOptions& options, const BlockBuilder& block) const override {
    return new BlockEnder(by_size.NewFlushBlockPolicy(options, block));
  }

  const char* Name() const override { return "waybill.long_keys"; }
};

struct Cutter : SstPartitioner {
  double top_level_bytes = 0;

  PartitionerResult ShouldPartition(const PartitionerRequest& request) override {
    // At most: each level of the index repeats one key for each block of the level below.
    double bytes = request.current_user_key->size(), share = std::min(1.0, bytes / kBlockBytes);
    top_level_bytes += bytes * share * share;
    if (top_level_bytes <= kTopLevelBytesMax) return kNotRequired;
    top_level_bytes = 0;
    return kRequired;
  }

  bool CanDoTrivialMove(const Slice&, const Slice&) override { return true; }

  const char* Name() const override { return "waybill.long_keys"; }
};

struct CutterFactory : SstPartitionerFactory {
  std::unique_ptr<SstPartitioner> CreatePartitioner(const SstPartitioner::Context&) const override {
    return std::make_unique<Cutter>();
  }

  const char* Name() const override { return "waybill.long_keys"; }
};

}  // namespace

extern "C" void waybill_allow_for_long_keys(rocksdb_options_t* options) {
  BlockBasedTableOptions blocks = *options->rep.table_factory->GetOptions<BlockBasedTableOptions>();
  blocks.flush_block_policy_factory = std::make_shared<BlockEnderFactory>();
  options->rep.table_factory.reset(NewBlockBasedTableFactory(blocks));
  options->rep.sst_partitioner_factory = std::make_shared<CutterFactory>();
}
