//go:build cluster && nodejs

package examples

func init() { commandsByLanguage["nodejs"] = []string{"node", "node/post_transfer.mjs"} }
