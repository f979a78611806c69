fn main() {
    let files = [
        "src/by_key.cc",
        "src/checksums.cc",
        "src/dropped_ranges.cc",
        "src/long_keys.cc",
        "src/no_wait.cc",
        "src/quota.cc",
    ];
    files.iter().for_each(|file| println!("cargo::rerun-if-changed={file}"));
    let headers = std::env::var("DEP_ROCKSDB_INCLUDE").expect("the bindings say where RocksDB's headers are");
    let mut build = cc::Build::new();
    build.cpp(true).std("c++20").define("NDEBUG", None).flag("-isystem").flag(headers);
    build.files(files).compile("extensions");
}
