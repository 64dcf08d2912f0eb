package devcluster

import (
	"context"
	"fmt"
	"path/filepath"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// StartBackup runs `kalden backup run` into the cluster's directory until Stop, and waits until it has attached.
func (c *Cluster) StartBackup(ctx context.Context) error {
	location := c.GetBackupDirectory()
	process := &Process{
		Name: "backup", Command: []string{c.options.Binary, "backup", "run", location, "--cluster", c.GetClusterFile()},
		LogFile: location + ".log", onExit: c.options.OnExit,
	}
	if err := process.Start(); err != nil {
		return err
	}
	c.backups = append(c.backups, process)
	if err := c.waitForStatus(ctx, (*kaldenv1.ClusterStatus).GetIsBackupAttached); err != nil {
		return fmt.Errorf("attach a backup: %w", err)
	}
	return nil
}

// GetBackupDirectory returns the location of StartBackup.
func (c *Cluster) GetBackupDirectory() string { return filepath.Join(string(c.layout), "backup") }
