//! The store, on RocksDB.
