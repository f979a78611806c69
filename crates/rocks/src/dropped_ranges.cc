// RocksDB compacts by size, and a range tombstone has next to none. So the rows under one could stay for ever.

#include <memory>

#include "rocksdb/options.h"
#include "rocksdb/table_properties.h"

using namespace rocksdb;

// As in RocksDB's db/c.cc.
struct rocksdb_options_t {
  Options rep;
};

namespace {

struct Collector : TablePropertiesCollector {
  bool has_range_tombstone = false;

  Status AddUserKey(const Slice&, const Slice&, EntryType type, SequenceNumber, uint64_t) override {
    has_range_tombstone |= type == kEntryRangeDeletion;
    return Status::OK();
  }

  bool NeedCompact() const override { return has_range_tombstone; }
  Status Finish(UserCollectedProperties*) override { return Status::OK(); }
  UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return "waybill.dropped_ranges"; }
};

struct Factory : TablePropertiesCollectorFactory {
  TablePropertiesCollector* CreateTablePropertiesCollector(Context) override { return new Collector; }
  const char* Name() const override { return "waybill.dropped_ranges"; }
};

}  // namespace

extern "C" void waybill_compact_dropped_ranges(rocksdb_options_t* options) {
  options->rep.table_properties_collector_factories.push_back(std::make_shared<Factory>());
}
