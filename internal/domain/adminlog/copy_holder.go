package adminlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/transport"
)

const (
	copyDirectoryName = "admin-action-copies"
	temporarySuffix   = ".tmp"
	// offerInterval is the time between two offers of a node's copies.
	offerInterval = 5 * time.Second
	// maxQueuedJobCount bounds the frames that a hung disk can hold. Their senders repeat the others.
	maxQueuedJobCount = 256
)

// HolderOptions configures a CopyHolder.
type HolderOptions struct {
	Loop          eventloop.Loop
	Logger        *slog.Logger
	Network       transport.Network
	FS            vfs.FS
	DataDirectory string
	// Address is the node's own. ListOracleHosts returns those of the nodes that include one which every gateway uses.
	Address         string
	ListOracleHosts func() []string
}

// CopyHolder keeps, on a node, the copies of pending actions, and offers them to gateways until one releases them.
// It needs no Raft group. Its methods run on the loop.
type CopyHolder struct {
	options   HolderOptions
	directory string
	// ids has the name of each file.
	ids map[string]bool
	// gateways has the peers that have sent a frame since the last offer.
	gateways map[string]bool
	// idleHolders has the copyMessage.IdleHolders since the last offer.
	idleHolders map[string]bool
	// A task runs jobs[0] whenever that list is not empty.
	jobs             []func(*eventloop.Task)
	isOfferScheduled bool
}

// OpenCopyHolder lists the copies of earlier processes. Call it on the loop, or before the loop runs.
func OpenCopyHolder(options HolderOptions) *CopyHolder {
	h := &CopyHolder{options: options, directory: options.FS.PathJoin(options.DataDirectory, copyDirectoryName), ids: map[string]bool{}, gateways: map[string]bool{}}
	h.idleHolders = map[string]bool{}
	names, err := options.FS.List(h.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		options.Logger.Error("cannot list the copies of administrative actions; the next start tries again", "error", err)
	}
	for _, name := range names {
		if !strings.HasSuffix(name, temporarySuffix) {
			h.ids[name] = true
		}
	}
	h.scheduleOffer()
	return h
}

// ObserveGateway takes the sender of each frame of a gateway. A node cannot connect to one.
func (h *CopyHolder) ObserveGateway(peer string) {
	if h.isOfferScheduled {
		h.gateways[peer] = true
	}
}

// HandleFrame takes a protocol.FrameActionCopies.
func (h *CopyHolder) HandleFrame(peer string, frame []byte) {
	message, err := decodeCopyFrame(frame)
	if err != nil {
		h.options.Logger.Warn("dropped frame", "peer", peer, "frame_type", frame[0], "error", err)
		return
	}
	if transport.IsNode(peer) {
		for _, address := range message.IdleHolders {
			h.idleHolders[address] = true
		}
		h.scheduleOffer()
		return
	}
	h.enqueueJob(func(task *eventloop.Task) {
		for _, id := range message.ReleasedIDs {
			h.removeCopy(task, id)
		}
		var answer copyMessage
		for _, encoded := range message.Copies {
			id, err := computeCopyID(encoded), fmt.Errorf("the node has %d copies", len(h.ids))
			if len(h.ids) < maxPendingCount {
				task.RunBlocking(func() { err = h.writeFile(id, encoded) })
			}
			if err != nil {
				h.options.Logger.Warn("cannot save the copy of an administrative action", "error", err)
				break
			}
			h.ids[id], answer.SavedIDs = true, append(answer.SavedIDs, id)
		}
		if len(answer.SavedIDs) > 0 {
			h.options.Network.Send(peer, answer.encodeFrame())
			h.scheduleOffer()
		}
	})
}

func (h *CopyHolder) enqueueJob(job func(*eventloop.Task)) {
	if len(h.jobs) >= maxQueuedJobCount {
		return
	}
	if h.jobs = append(h.jobs, job); len(h.jobs) == 1 {
		eventloop.Spawn(h.options.Loop, func(task *eventloop.Task) {
			for ; len(h.jobs) > 0; h.jobs[0], h.jobs = nil, h.jobs[1:] {
				h.jobs[0](task)
			}
		})
	}
}

func (h *CopyHolder) scheduleOffer() {
	if h.isOfferScheduled || len(h.ids)+len(h.idleHolders) == 0 {
		return
	}
	h.isOfferScheduled = true
	h.options.Loop.After(offerInterval, func() {
		h.isOfferScheduled = false
		h.enqueueJob(h.offerCopies)
		h.scheduleOffer()
	})
}

// offerCopies draws the gateway and the copies, so that neither a gateway of an earlier release nor an unreadable file blocks the rest.
func (h *CopyHolder) offerCopies(task *eventloop.Task) {
	gateways, ids, random := slices.Sorted(maps.Keys(h.gateways)), slices.Sorted(maps.Keys(h.ids)), h.options.Loop.GetRandom()
	offer := copyMessage{IdleHolders: slices.Sorted(maps.Keys(h.idleHolders))}
	clear(h.idleHolders)
	if clear(h.gateways); len(gateways) == 0 {
		if len(ids) > 0 {
			for _, address := range h.options.ListOracleHosts() {
				h.options.Network.Send(address, copyMessage{IdleHolders: []string{h.options.Address}}.encodeFrame())
			}
		}
		return
	}
	random.Shuffle(len(ids), func(left, right int) { ids[left], ids[right] = ids[right], ids[left] })
	for _, id := range ids[:min(len(ids), maxMessageCopyCount)] {
		var encoded []byte
		var err error
		switch task.RunBlocking(func() { encoded, err = h.readFile(id) }); {
		case errors.Is(err, fs.ErrNotExist), err == nil && computeCopyID(encoded) != id:
			h.options.Logger.Error("dropping a damaged copy of an administrative action", "path", h.options.FS.PathJoin(h.directory, id), "error", err)
			h.removeCopy(task, id)
		case err != nil:
			h.options.Logger.Warn("cannot read the copy of an administrative action", "error", err)
		default:
			offer.Copies = append(offer.Copies, encoded)
		}
	}
	if len(offer.Copies)+len(offer.IdleHolders) > 0 {
		h.options.Network.Send(gateways[random.IntN(len(gateways))], offer.encodeFrame())
	}
}

// removeCopy neither syncs nor reports a failure: a gateway releases the copy again if the next process finds it.
func (h *CopyHolder) removeCopy(task *eventloop.Task, id string) {
	if h.ids[id] {
		delete(h.ids, id)
		task.RunBlocking(func() { _ = h.options.FS.Remove(h.options.FS.PathJoin(h.directory, id)) })
	}
}

func (h *CopyHolder) readFile(id string) ([]byte, error) {
	file, err := h.options.FS.Open(h.options.FS.PathJoin(h.directory, id))
	if err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(file)
	return encoded, errors.Join(err, file.Close())
}

func (h *CopyHolder) writeFile(id string, encoded []byte) error {
	files := h.options.FS
	if err := files.MkdirAll(h.directory, 0o700); err != nil {
		return err
	}
	path := files.PathJoin(h.directory, id)
	file, err := files.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, files.Remove(path+temporarySuffix))
	}
	if err := files.Rename(path+temporarySuffix, path); err != nil {
		return err
	}
	return errors.Join(h.syncDirectory(h.directory), h.syncDirectory(h.options.DataDirectory))
}

func (h *CopyHolder) syncDirectory(path string) error {
	directory, err := h.options.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
