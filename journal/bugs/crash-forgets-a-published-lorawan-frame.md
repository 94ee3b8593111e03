# A crash forgot a LoRaWAN frame that was already published

- **Found by:** A model tester, at 6b1589bf. 4dece0a has it too.
- **How it showed:** At QoS 0, a gateway was killed just after a frame's window was published. The frame's retransmission made a second window exact.
- **Cause:** Frames were saved with a confirmation, or every 10 s, and so could be later than the report.
- **Fix:** A frame is appended as it is parsed, and the spool's sync covers that file, which comes before a report is sent.
- **Cost:** An append for each frame, and one more file in the sync of each window that had any. While the disk takes no write at all, frames are still only in memory.
- **Test:** `tests/gateway/test_intake.py::test_a_published_frame_that_nobody_confirmed_is_known_again`. The rig's power cut now truncates that file too.
- **Script:** `crash-forgets-a-published-lorawan-frame.py`.
