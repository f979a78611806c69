fn main() {
    println!("cargo::rerun-if-changed=src/by_key.cc");
    let headers = std::env::var("DEP_ROCKSDB_INCLUDE").expect("the bindings say where RocksDB's headers are");
    let mut build = cc::Build::new();
    build.cpp(true).std("c++20").define("NDEBUG", None).flag("-isystem").flag(headers);
    build.file("src/by_key.cc").compile("by_key");
}
