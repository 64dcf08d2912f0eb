package chaos

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/devcluster"
)

const repairPollInterval = 200 * time.Millisecond

// diskState keeps the disk faults within the fault model: no range loses a second replica before
// the first has been rebuilt.
type diskState struct {
	// damagedNode had the store damagedStoreID when its disk was last changed.
	damagedNode    *devcluster.Process
	damagedStoreID uint64
}

// chooseDiskTarget returns nil if the faults end first. Damage that a node has not noticed yet, in
// a block that it has not read, makes that node the only possible target.
func (s *schedule) chooseDiskTarget() (*devcluster.Process, error) {
	target, previous := s.drawNode(), s.disks.damagedNode
	for ; s.ctx.Err() == nil; wait.Sleep(s.ctx, repairPollInterval) {
		if previous != nil { // A rebuild next to the retired store would need twice the disk space.
			if err := previous.RemoveRetiredStores(); err != nil {
				return nil, err
			}
		}
		storeIDs, err := devcluster.GetRepairedStores(s.ctx, s.client)
		if err != nil {
			continue
		}
		if previous != nil && storeIDs[previous.Name] == s.disks.damagedStoreID {
			target = previous
		}
		s.disks = diskState{target, storeIDs[target.Name]}
		return target, nil
	}
	return nil, nil
}

// changeDisk calls change while a node is down.
func (s *schedule) changeDisk(kind string, change func(*devcluster.Process) error) error {
	downtime := s.drawDowntime()
	for isInjected := false; !isInjected; wait.Sleep(s.ctx, repairPollInterval) {
		target, err := s.chooseDiskTarget()
		if target == nil {
			return err
		}
		err = s.runClaimed(kind, fmt.Sprint("after ", downtime), []*devcluster.Process{target}, func([]*devcluster.Process) error {
			isInjected = true
			target.Kill()
			if err := change(target); err != nil {
				return err
			}
			wait.Sleep(s.ctx, downtime)
			return target.Start()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *schedule) eraseDisk() error {
	return s.changeDisk("empty_disk", (*devcluster.Process).EraseData)
}

// restoreOldDisk takes a copy, lets the node run on, and then puts the copy back.
func (s *schedule) restoreOldDisk() error {
	age := time.Second + s.drawDowntime()/4
	return s.changeDisk("old_disk", func(node *devcluster.Process) error {
		if err := errors.Join(node.SaveData(), node.Start()); err != nil {
			return err
		}
		wait.Sleep(s.ctx, age)
		node.Kill()
		return node.RestoreData()
	})
}

// corruptDisk flips one bit in a log segment or table, truncates it, or deletes it.
func (s *schedule) corruptDisk() error {
	fileDraw, offsetDraw, action := s.random.Uint64(), s.random.Uint64(), s.random.IntN(4)
	pattern := drawElement(s.random, []string{"log/*.log", "rows/*.sst"})
	return s.changeDisk("corrupt_file", func(node *devcluster.Process) error {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "store", pattern))
		if err != nil || len(paths) == 0 {
			return err
		}
		path := paths[fileDraw%uint64(len(paths))]
		content, err := os.ReadFile(path)
		if err != nil || action == 0 || len(content) == 0 {
			return errors.Join(err, os.Remove(path))
		}
		if offset := offsetDraw % uint64(len(content)); action == 1 {
			content = content[:offset]
		} else {
			content[offset] ^= 1
		}
		return os.WriteFile(path, content, 0)
	})
}
