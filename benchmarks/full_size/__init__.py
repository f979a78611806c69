"""Where the time goes when the main job runs on many machines. benchmarks/README.md says how to run it."""
