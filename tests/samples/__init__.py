"""What each release kept on disk, and the script that stores it."""
