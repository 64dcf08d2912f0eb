package snapshot

import (
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// backlogAppend locates an encoded MsgApp.
type backlogAppend struct {
	path         string
	offset, size int
	checksum     uint32
	lastIndex    uint64
	sendTime     time.Duration
}

func (o *BacklogOptions) writeFile(path string, messages []*raftpb.Message) (written []backlogAppend, err error) {
	if err := o.FS.MkdirAll(o.FS.PathDir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := o.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	var body []byte
	for offset := 0; len(written) < len(messages) && err == nil; offset += len(body) {
		message := messages[len(written)]
		body = o.AppendMessage(body[:0], message)
		written = append(written, backlogAppend{path: path, offset: offset, size: len(body), checksum: crc32.ChecksumIEEE(body), lastIndex: message.GetCommit()})
		_, err = file.Write(body)
	}
	return written, errors.Join(err, file.Close())
}

func (a backlogAppend) readBody(fs vfs.FS) ([]byte, error) {
	file, err := fs.Open(a.path)
	if err != nil {
		return nil, err
	}
	body := make([]byte, a.size)
	if _, err = file.ReadAt(body, int64(a.offset)); err == nil && crc32.ChecksumIEEE(body) != a.checksum {
		err = fmt.Errorf("path=%q has a wrong checksum at offset=%d", a.path, a.offset)
	}
	return body, errors.Join(err, file.Close())
}
