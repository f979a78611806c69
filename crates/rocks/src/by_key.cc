// RocksDB's C interface lacks FilterBlobByKey, so a compaction would read every blob just to show it to the filter.

#include <memory>

#include "rocksdb/compaction_filter.h"
#include "rocksdb/options.h"

using namespace rocksdb;

// As in RocksDB's db/c.cc.
struct rocksdb_options_t {
  Options rep;
};

namespace {

struct ByKey : CompactionFilter {
  std::unique_ptr<CompactionFilter> inner;

  bool Filter(int level, const Slice& key, const Slice&, std::string* new_value, bool* changed) const override {
    return inner->Filter(level, key, Slice(), new_value, changed);
  }

  Decision FilterBlobByKey(int level, const Slice& key, std::string* new_value, std::string*) const override {
    bool changed = false;
    return Filter(level, key, Slice(), new_value, &changed) ? Decision::kRemove : Decision::kKeep;
  }

  const char* Name() const override { return inner->Name(); }
};

struct ByKeyFactory : CompactionFilterFactory {
  std::shared_ptr<CompactionFilterFactory> inner;

  std::unique_ptr<CompactionFilter> CreateCompactionFilter(const CompactionFilter::Context& context) override {
    auto filter = std::make_unique<ByKey>();
    filter->inner = inner->CreateCompactionFilter(context);
    return filter;
  }

  const char* Name() const override { return inner->Name(); }
};

}  // namespace

extern "C" void waybill_filter_by_key(rocksdb_options_t* options) {
  auto factory = std::make_shared<ByKeyFactory>();
  factory->inner = options->rep.compaction_filter_factory;
  options->rep.compaction_filter_factory = factory;
}
