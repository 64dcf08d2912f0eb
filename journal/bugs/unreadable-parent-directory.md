# A node needs a readable parent directory

- **Found by:** the independent durability test, a model.
- **How it showed:** under a parent of mode 0711, a node without root's privileges created its store and then exited with `permission denied`.
- **Cause:** it opened the parents of its data and anchor directories to sync them.
- **Fix:** it syncs every ancestor that it may read. It cannot have created the others.
- **Test:** `TestUnreadableAncestorIsNotSynced`.
