# Nodes with one data directory path shared a volatile anchor

- **Found by:** an independent review, a model.
- **How it showed:** three nodes had one `/dev/shm` and the same `data_directory` path, as containers can. All were killed, and two restarted. They counted that as a reboot, and waited for the third.
- **Cause:** the file was named after the path alone, so it held the record of the last writer.
- **Fix:** the name also depends on the cluster ID and the node's name.
- **Test:** `TestNodesWithOneDataDirectoryPathKeepTheirOwnCounters`.

Neither a shared nor a deleted file can make an old disk trusted. A record names its store, so another node's proves nothing.
After a deletion the node writes on to the unlinked file, and its next start finds no record.
A starting node deletes the file of another container if that has not changed for an hour and the node cannot see its data directory. That too only counts as a reboot.
