# A power cut after exit 0 could take a receipt, evidence or a signed vote

Commands wrote these files, and exports, with no sync. Keys were synced, but not a folder that had just been made for them.

All now go through `SyncedFiles`. `tally publish` syncs up to 1,024 receipts together, and whenever its input pauses, so that they share the folder's sync. `SyncedProofsTest` records each command's syncs with Flight Recorder.
