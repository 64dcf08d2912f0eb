# A power loss can keep neither of Pebble's markers

- **Found by:** the independent durability test, a model, as an unproven lead.
- **How it showed:** only in the order of the system calls. At each start Pebble creates a marker file and removes the previous one, with no sync between. A file system that kept only the removal would make an intact store retire.
- **Cause:** Pebble syncs the directory after both.
- **Fix:** the file system wrapper syncs the directory before it removes a marker.
- **Test:** `TestNewMarkerIsDurableBeforeTheOldOneIsRemoved`.
- **Cost:** one sync per new `MANIFEST`.
