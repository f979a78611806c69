"""An independent black-box check of Waybill's promises, written from the documents without sight of the code.

drills/promises/PROMISES.md lists the promises and how each is tested. `drill` runs the whole; `workload`, `probes` and `audit` fill a
`record.Record` while `faults` strike; `checks` judges that record and nothing else.
"""
