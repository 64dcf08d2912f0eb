package transport

import (
	"bufio"
	"encoding/binary"
	"slices"
	"sync"
	"time"
)

// Send writes a small frame itself, which is faster than waking the connection's writer. The limit
// per batch keeps a loop with many peers from spending its time in system calls.
const (
	maxDirectWriteSize  = 16 << 10
	maxDirectWriteCount = 12
)

// recordWriters merge small frames into full TLS records. An idle connection holds none.
var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxRecordPayload) }}

// beginDirectWrite returns the connection on which the caller must call finishDirectWrite, or nil
// if a frame of frameSize must be queued.
func (n *TLSNetwork) beginDirectWrite(peerName string, frameSize int) *connection {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	remote := n.peers[peerName]
	if frameSize > maxDirectWriteSize || remote == nil || remote.current == nil || remote.current.polled == nil || len(remote.queue) > 0 {
		return nil
	}
	// writeBatch gives up on a frame once maxWriteSize bytes wait for a full socket.
	if remote.current.socket.hasOutput() {
		return nil
	}
	if batch := n.watcher.GetBatchCount(); batch != n.directWriteBatch {
		n.directWriteBatch, n.directWriteCount = batch, 0
	}
	if n.directWriteCount >= maxDirectWriteCount || !remote.current.writeMutex.TryLock() {
		return nil
	}
	n.directWriteCount++
	return remote.current
}

// finishDirectWrite sends frame without blocking. The writer sends what is left, or meets the error again.
func (c *connection) finishDirectWrite(frame []byte) {
	defer c.writeMutex.Unlock()
	if c.writeBatch([][]byte{frame}, c.polled.writeAvailable) != nil {
		c.wakeWriter()
	}
}

// writeFrames sends the queue of remote whenever link is its current connection. It closes link
// when a write fails or link is idle.
func (n *TLSNetwork) writeFrames(remote *peer, link *connection) {
	defer link.close()
	idleTicker := time.NewTicker(n.idleTimeout)
	defer idleTicker.Stop()
	var frames [][]byte
	for {
		select {
		case <-link.ctx.Done():
			return
		case <-idleTicker.C:
			if !link.hasTraffic.Swap(false) {
				return
			}
		case <-link.wakeup:
			link.writeMutex.Lock()
			var byteCount int
			frames, byteCount = n.takeQueue(remote, link, frames[:0])
			err := link.writeBatch(frames, link.socket.stream.Write)
			link.writeMutex.Unlock()
			n.unsentBytes.Add(-int64(byteCount))
			if err != nil {
				return
			}
			clear(frames)
		}
	}
}

// takeQueue returns the frames that link must send, and leaves spare as the peer's empty queue.
func (n *TLSNetwork) takeQueue(remote *peer, link *connection, spare [][]byte) (frames [][]byte, byteCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if remote.current != link {
		return spare, 0
	}
	frames, byteCount = remote.queue, remote.queuedBytes
	remote.queue, remote.queuedBytes = spare, 0
	return frames, byteCount
}

// writeBatch encrypts frames, and passes the output to write in pieces of about maxWriteSize.
func (c *connection) writeBatch(frames [][]byte, write func([]byte) (int, error)) error {
	records, _ := recordWriters.Get().(*bufio.Writer)
	records.Reset(c.secured)
	defer recordWriters.Put(records)
	defer records.Reset(nil)
	// A bufio.Writer keeps its first error, and Flush returns it.
	if c.isAcknowledgementDue.Swap(false) {
		_, _ = records.Write(binary.BigEndian.AppendUint32(records.AvailableBuffer(), acknowledgementHeader))
	}
	if len(frames) > 0 {
		c.hasTraffic.Store(true)
		c.hasSent.Store(true)
	}
	for _, frame := range frames {
		_, _ = records.Write(binary.BigEndian.AppendUint32(records.AvailableBuffer(), uint32(len(frame))))
		for piece := range slices.Chunk(frame, maxWriteSize) {
			if err := c.socket.flushOutput(maxWriteSize, write); err != nil {
				return err
			}
			_, _ = records.Write(piece)
		}
	}
	if err := records.Flush(); err != nil {
		return err
	}
	return c.socket.flushOutput(0, write)
}
