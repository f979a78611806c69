package main

import "testing"

func TestArchive(t *testing.T) {
	verify(t, checkArchive, []example{
		{"right", "", history(counted("follow", OK, 0, 0), counted("restore", OK, 0, 0), counted("compare", OK, 0, 0), counted("compare", Unknown, 0, 9))},
		{"another document", "differs", history(counted("compare", OK, 0, 2))},
		{"no restore", "failed", history(counted("restore", Unknown, 0, 0))},
		{"the archiver ends", "failed", history(counted("follow", Unknown, 0, 0))},
		{"a gap", "gap", history(&Op{Kind: "follow", Outcome: OK, Status: "GAP"})},
	})
}
