// Command snapshotrestore writes the synthetic backup and the root key that run.sh restores.
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

const snapshotCount, snapshotInterval = 10, 72 * time.Hour

func main() {
	directory := flag.String("directory", "", "new directory that receives backup and root.key")
	accountCount := flag.Int("accounts", 100_000, "number of accounts, and of transfers after the last snapshot")
	transferCount := flag.Int("transfers", 2_000_000, "number of transfers before the last snapshot")
	flag.Parse()
	if err := writeBackup(*directory, *accountCount, *transferCount); err != nil {
		log.Fatal(err)
	}
}

func writeBackup(directory string, accountCount, transferCount int) error {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	store, err := objectstore.Open(context.Background(), filepath.Join(directory, "backup"), objectstore.S3Options{})
	if err != nil {
		return err
	}
	cluster := backuptest.NewClusterAt(accountCount, time.Now().Add(-(snapshotCount+1)*snapshotInterval))
	for range snapshotCount {
		cluster.Timestamp += uint64(snapshotInterval)
		cluster.AddTransfers(transferCount / snapshotCount)
		cluster.AddStateRoot()
	}
	cluster.Timestamp = uint64(time.Now().UnixNano())
	cluster.AddTransfers(accountCount)
	writer := cluster.NewWriter(store)
	writer.WorkerCount = 16
	if _, err := writer.RunOnce(context.Background(), 0); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, "root.key"), evidence.EncodePrivateKey(cluster.RootKey), 0o600)
}
