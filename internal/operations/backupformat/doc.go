// Package backupformat defines the files of a backup, which are all that the packages backup and restore share.
//
// A backup is an export of the sealed log (package tiles), segments with what that log lacks, and a manifest.
// docs/operations/backup.md lists the files.
package backupformat
