// RocksDB ends a file by its compressed size, and its C interface has no way to end one sooner.

#include <algorithm>
#include <memory>

#include "rocksdb/options.h"
#include "rocksdb/sst_partitioner.h"

using namespace rocksdb;

// As in RocksDB's db/c.cc.
struct rocksdb_options_t {
  Options rep;
};

namespace {

// Of a block of rows, and of a partition of the index, at least.
constexpr double kBlockBytes = 4 << 10;
constexpr double kTopLevelBytesMax = 16 << 20;

struct Cutter : SstPartitioner {
  double top_level_bytes = 0;

  PartitionerResult ShouldPartition(const PartitionerRequest& request) override {
    // Each level of the index repeats one key for each block of the level below.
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

extern "C" void waybill_cut_at_long_keys(rocksdb_options_t* options) {
  options->rep.sst_partitioner_factory = std::make_shared<CutterFactory>();
}
