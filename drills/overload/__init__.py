"""The drill of overload. `stages` has what it stages, and `rig` the cluster and the job that they use."""
