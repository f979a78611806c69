"""What one hub, one router and five ordinary groups get at full size, on one machine. benchmarks/README.md has the method."""
