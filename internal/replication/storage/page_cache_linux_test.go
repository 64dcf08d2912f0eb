package storage

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// isFirstPageCached reports whether a read at the start of file would not reach the disk.
func isFirstPageCached(t *testing.T, file vfs.File) bool {
	mapping, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&residency)))
	require.Zero(t, errno)
	require.NoError(t, unix.Munmap(mapping))
	return residency&1 != 0
}

// observedReadFS calls beforeRead before each sequential read.
type observedReadFS struct {
	vfs.FS
	beforeRead func(vfs.File)
}

func (f observedReadFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	return observedReadFile{file, f.beforeRead}, err
}

type observedReadFile struct {
	vfs.File
	beforeRead func(vfs.File)
}

func (f observedReadFile) Read(buffer []byte) (int, error) {
	f.beforeRead(f.File)
	return f.File.Read(buffer)
}

func TestManifestIsScrubbedFromTheDisk(t *testing.T) {
	var wasCached []bool
	files := &manifestFS{directory: t.TempDir(), FS: observedReadFS{vfs.Default, func(file vfs.File) { wasCached = append(wasCached, isFirstPageCached(t, file)) }}}
	path := filepath.Join(files.directory, manifestPrefix+"1")
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	_, err = file.Write([]byte("record"))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	if evictPages(file); isFirstPageCached(t, file) {
		t.Skip("the file system of the temporary directory keeps its files in memory")
	}
	_, err = io.ReadAll(io.NewSectionReader(file, 0, 1))
	require.NoError(t, err)
	require.NoError(t, files.checkManifest())
	require.Equal(t, []bool{false}, wasCached)
}
