package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// errWouldBlock ends a read that has no data yet. crypto/tls can resume after this error.
var errWouldBlock = os.ErrDeadlineExceeded

// socketWatcher is the part of eventloop.Runner that exists only on Linux.
type socketWatcher interface {
	WatchSocket(socket syscall.RawConn, onReadable func()) (release func(), err error)
	GetBatchCount() uint64
}

// frameReader holds a partly received frame.
type frameReader struct {
	header [frameHeaderSize]byte
	// frame is nil until header is complete. filledSize counts the bytes of the incomplete one.
	frame      []byte
	filledSize int
}

// readFrame returns the next frame of source. After errWouldBlock it can be called again.
func (r *frameReader) readFrame(source io.Reader) ([]byte, error) {
	for r.frame == nil {
		if err := r.fillBuffer(source, r.header[:]); err != nil {
			return nil, err
		}
		size := binary.BigEndian.Uint32(r.header[:])
		if size == acknowledgementHeader {
			continue
		}
		if size == duplicateHeader {
			return nil, ErrDuplicateProcess
		}
		if err := checkFrameSize(int(size)); err != nil {
			return nil, err
		}
		r.frame = make([]byte, size)
	}
	frame := r.frame
	if err := r.fillBuffer(source, frame); err != nil {
		return nil, err
	}
	r.frame = nil
	return frame, nil
}

func (r *frameReader) fillBuffer(source io.Reader, buffer []byte) error {
	count, err := io.ReadFull(source, buffer[r.filledSize:])
	if r.filledSize += count; err == nil {
		r.filledSize = 0
	}
	return err
}

// readFrames passes the frames of link to deliver until it would block. It closes link on failure.
func (n *TLSNetwork) readFrames(peerName string, link *connection, deliver func(frame []byte)) {
	for link.ctx.Err() == nil {
		frame, err := link.reader.readFrame(link)
		switch {
		case err == nil:
			link.hasTraffic.Store(true)
			deliver(frame)
			continue
		case errors.Is(err, errWouldBlock):
			return
		case errors.Is(err, ErrDuplicateProcess) && link.isOutbound && n.options.Listener != nil:
			n.cancel(fmt.Errorf("%w at address=%q, as the node at %s has found", err, n.options.Name, peerName))
		case errors.Is(err, ErrDuplicateProcess) && n.options.IsGateway:
			n.cancel(fmt.Errorf("%w, as the node at %s has found", ErrReplacedGateway, peerName))
		case errors.Is(err, errFrameSize):
			n.logWarning("closing a connection after an invalid frame", peerName, err)
		}
		link.close()
	}
}

// pollFrames lets the loop read link, and waits until link fails. Each batch makes one system call
// per link, so a busy loop slows the senders through TCP flow control.
func (n *TLSNetwork) pollFrames(peerName string, link *connection) {
	deliver := func(frame []byte) { n.handler.HandleFrame(peerName, frame) }
	onReadable := func() {
		link.polled.isReadable = true
		n.readFrames(peerName, link, deliver)
	}
	var release func()
	n.options.Loop.Post(func() {
		var err error
		if release, err = n.watcher.WatchSocket(link.polled.raw, onReadable); err == nil {
			onReadable() // The handshake can have read ahead.
		} else if link.ctx.Err() == nil {
			n.logWarning("cannot read a connection", peerName, err)
			link.close()
		}
	})
	<-link.ctx.Done()
	n.options.Loop.Post(func() {
		if release != nil {
			release()
		}
	})
}

// postFrames reads link on the calling goroutine, and posts its frames to the loop, until link fails.
func (n *TLSNetwork) postFrames(peerName string, link *connection) {
	n.readFrames(peerName, link, func(frame []byte) {
		weight := int64(len(frame) + frameOverhead)
		if n.unhandledBytes.Acquire(link.ctx, weight) == nil {
			n.options.Loop.Post(func() {
				n.unhandledBytes.Release(weight)
				n.handler.HandleFrame(peerName, frame)
			})
		}
	})
}
