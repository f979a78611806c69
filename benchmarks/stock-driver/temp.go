package main

import (
	"os"
	"strconv"
)

var times, _ = strconv.ParseFloat(os.Getenv("WB_MOVES"), 64)

func movesTimes() float64 { return max(1, times) }
